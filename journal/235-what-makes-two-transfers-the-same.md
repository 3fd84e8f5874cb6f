# What makes two transfers the same

A reference was a number, and the core kept nothing else. So it took different transfers for the same ([U1](bugs/U1-another-transfer-passed-for-a-repeat.md)), and the same transfer for two ([U2](bugs/U2-a-padded-reference-paid-again.md)).

## Different contents

| Option | Bytes for a transfer | |
|---|---|---|
| Make the contents part of the key | 64 | A mistyped amount, sent again correctly, would be paid as well |
| Keep a hash of the contents | 96 | The row of four words was full, so this costs as much as the next, and cannot say what the reference did |
| **Keep the contents, the sender, the record and its time** | 96 | They fit a row of eight words exactly |

A reference from data format 6 has no contents. Answering it as a repeat would keep U1, and answering it as a conflict would invite custody to send it again under a new reference. So it has a third rejection.

## Different spellings

People and spreadsheets change case, add and drop blanks, hyphens, quotes, `0x` and leading zeros, append `.0`, and mistake O for 0 and I or l for 1.

| Option | |
|---|---|
| Normalise the text before hashing it | Every such text would get a new number, so a repeat of a transfer from before the upgrade would be paid again. It would also merge Base58 IDs, in which case matters |
| Allow only one form, such as capitals without blanks | That refuses what banks really send, and `077` would still differ from `77` |
| Refuse every text that looks like a used one | A counter in base 36 has both `A0` and `AO`, and would be stopped although the transfers have nothing in common |
| **Refuse it only if the contents are the same too** | A retyped repeat always has the same contents. Two true transfers seldom have both those and a like text, and the rejection tells the operator what to do |

The chosen rule errs towards refusing: `1-23` and `12-3` have one skeleton. We thought of keeping punctuation between digits, but a creditor reference is printed in groups and sent without them, and a refusal costs a minute where a second payment costs the money.

The check needs the text in the core, so transfers have a field of 128 bytes for it. That holds a transaction's hash on the common chains, and keeps a request within the 192 bytes that a front end allows an operator without counting waste.
The core works out the number, so a client in another language needs no hashing, and cannot send a number that disagrees with its text. It keeps a digest of skeleton and contents, and not the text.
Transfers under plain numbers take no second row. At first they were not compared either, since a program's counter makes no slips. That was wrong: a person repeated a program's 4711 as `4,711`, and it was paid again. A number now looks like its digits.
