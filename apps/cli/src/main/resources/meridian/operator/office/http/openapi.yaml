openapi: 3.0.3
info:
  title: Meridian's back office
  version: "1"
  description: |
    Opens accounts and API keys, books deposits, holds withdrawals until they are approved or cancelled, reverses deposits, busts trades, and streams events.
    Every change is safe to repeat with the same Idempotency-Key, at any server. Repeat it after a 429, a 5xx or no answer.
  license:
    name: Apache-2.0
servers:
  - url: /
security:
  - staff: []
paths:
  /v1/accounts:
    post:
      operationId: openAccount
      summary: Open an account with its first API key. It needs the role members.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                rights: { $ref: "#/components/schemas/Rights" }
                ordersPerSecond: { $ref: "#/components/schemas/OrdersPerSecond" }
                burst: { $ref: "#/components/schemas/Burst" }
                clearing: { type: integer, minimum: 0, maximum: 999999, default: 0, description: "A clearing firm's session, or 0 for none." }
                maxOpenOrders: { type: integer, minimum: 1, maximum: 1000000, default: 1000 }
                maxIcebergs: { type: integer, minimum: 0, maximum: 20000, default: 100 }
      responses:
        "200": { $ref: "#/components/responses/IssuedKey" }
        "201": { $ref: "#/components/responses/IssuedKey" }
        default: { $ref: "#/components/responses/Refusal" }
  /v1/account-numbers:
    post:
      operationId: goOnAbove
      summary: After the venue has lost records, name the highest account number that you were ever given. It needs the role members.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [highest]
              properties:
                highest: { type: integer, minimum: 0, maximum: 999998 }
      responses:
        "200":
          description: Sign-ups go on, with numbers above that.
          content:
            application/json:
              schema:
                type: object
                required: [highest]
                properties:
                  highest: { type: integer }
        default: { $ref: "#/components/responses/Refusal" }
  /v1/accounts/{account}:
    get:
      operationId: getAccount
      summary: Show an account's balances and positions.
      parameters:
        - $ref: "#/components/parameters/Account"
      responses:
        "200":
          description: The account just after the record with this sequence number.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Account" }
        default: { $ref: "#/components/responses/Refusal" }
  /v1/accounts/{account}/keys:
    post:
      operationId: openKey
      summary: Give an account another API key. It needs the role members.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                rights: { $ref: "#/components/schemas/Rights" }
                ordersPerSecond: { $ref: "#/components/schemas/OrdersPerSecond" }
                burst: { $ref: "#/components/schemas/Burst" }
      responses:
        "200": { $ref: "#/components/responses/IssuedKey" }
        "201": { $ref: "#/components/responses/IssuedKey" }
        default: { $ref: "#/components/responses/Refusal" }
    get:
      operationId: listKeys
      summary: List an account's API keys, without their secrets.
      parameters:
        - $ref: "#/components/parameters/Account"
      responses:
        "200":
          description: Revoked keys are included.
          content:
            application/json:
              schema:
                type: object
                required: [keys]
                properties:
                  keys: { type: array, items: { $ref: "#/components/schemas/Key" } }
        default: { $ref: "#/components/responses/Refusal" }
  /v1/keys/{key}:
    delete:
      operationId: revokeKey
      summary: Revoke an API key and cancel its orders. It needs the role members or supervision.
      parameters:
        - { name: key, in: path, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: It is revoked.
          content:
            application/json:
              schema:
                type: object
                required: [key, revoked]
                properties:
                  key: { type: string }
                  revoked: { type: boolean }
        default: { $ref: "#/components/responses/Refusal" }
  /v1/deposits:
    post:
      operationId: deposit
      summary: Credit an account. It needs the role custody.
      description: The Idempotency-Key is the transfer's reference, which commands and CSV files share. Account 0 is the venue's fee balance.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody: { $ref: "#/components/requestBodies/Money" }
      responses:
        "200": { $ref: "#/components/responses/Transfer" }
        "201": { $ref: "#/components/responses/Transfer" }
        default: { $ref: "#/components/responses/Refusal" }
  /v1/deposits/{reference}/reverse:
    post:
      operationId: reverseDeposit
      summary: Take a deposit back. The venue's fee balance pays what the account no longer has free. It needs the role custody.
      parameters:
        - { name: reference, in: path, required: true, description: "The deposit's.", schema: { type: string } }
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody: { $ref: "#/components/requestBodies/Attempt" }
      responses:
        "200":
          description: It is reversed.
          content:
            application/json:
              schema:
                type: object
                required: [reference, account, asset, amount, venueLoss, repeated]
                properties:
                  reference: { type: string }
                  account: { type: integer }
                  asset: { type: string }
                  amount: { $ref: "#/components/schemas/Decimal" }
                  venueLoss: { $ref: "#/components/schemas/Decimal" }
                  repeated: { type: boolean }
        default: { $ref: "#/components/responses/Refusal" }
  /v1/executions/{execution}/bust:
    post:
      operationId: bustTrade
      summary: Undo an execution by the opposite one, and give its fees back. The venue's fee balance pays what a side lacks. It needs an administrator.
      parameters:
        - { name: execution, in: path, required: true, description: "As either of its fills has it in the stream of events.", schema: { type: string } }
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [sequence, account]
              description: Both are from the same fill.
              properties:
                sequence: { type: integer, format: int64, minimum: 1 }
                account: { type: integer, minimum: 1, maximum: 999999 }
                attempt: { $ref: "#/components/schemas/Attempt" }
      responses:
        "200":
          description: It is busted. The stream has the opposite fills, and what the venue has paid for each side.
          content:
            application/json:
              schema:
                type: object
                required: [execution, instrument, price, quantity, buyer, seller, repeated]
                properties:
                  execution: { type: string }
                  instrument: { type: string }
                  price: { $ref: "#/components/schemas/Decimal" }
                  quantity: { $ref: "#/components/schemas/Decimal" }
                  buyer: { type: integer }
                  seller: { type: integer }
                  repeated: { type: boolean }
        default: { $ref: "#/components/responses/Refusal" }
  /v1/withdrawals:
    post:
      operationId: holdWithdrawal
      summary: Take money out of an account, and hold it until it is approved or cancelled. It needs the role custody.
      description: The Idempotency-Key is the withdrawal's reference, and can have at most 100 characters.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody: { $ref: "#/components/requestBodies/Money" }
      responses:
        "200": { $ref: "#/components/responses/Transfer" }
        "201": { $ref: "#/components/responses/Transfer" }
        default: { $ref: "#/components/responses/Refusal" }
  /v1/withdrawals/{reference}:
    get:
      operationId: getWithdrawal
      summary: Show a withdrawal's state.
      parameters:
        - $ref: "#/components/parameters/Reference"
      responses:
        "200": { $ref: "#/components/responses/Transfer" }
        default: { $ref: "#/components/responses/Refusal" }
  /v1/withdrawals/{reference}/approve:
    post:
      operationId: approveWithdrawal
      summary: Let held money leave the venue. Pay it out only once this has succeeded. It needs the role custody.
      parameters:
        - $ref: "#/components/parameters/Reference"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody: { $ref: "#/components/requestBodies/Attempt" }
      responses:
        "200": { $ref: "#/components/responses/Transfer" }
        default: { $ref: "#/components/responses/Refusal" }
  /v1/withdrawals/{reference}/cancel:
    post:
      operationId: cancelWithdrawal
      summary: Give held money back to its account. It needs the role custody.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                unpaid: { type: boolean, description: "Your own records say that it was never paid out. Without this, a withdrawal that was held before records were lost gets 410." }
                attempt: { $ref: "#/components/schemas/Attempt" }
      parameters:
        - $ref: "#/components/parameters/Reference"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200": { $ref: "#/components/responses/Transfer" }
        default: { $ref: "#/components/responses/Refusal" }
  /v1/events:
    get:
      operationId: readEvents
      summary: Read the next fills, liquidations and transfers, in order and with no gap.
      parameters:
        - { name: after, in: query, description: "The last answer's next. Without it, the stream begins with the history.", schema: { type: string } }
        - { name: limit, in: query, description: "About how many of each type. A page has only whole records.", schema: { type: integer, minimum: 1, maximum: 10000, default: 1000 } }
        - { name: wait, in: query, description: "Seconds to wait while there is no event.", schema: { type: integer, minimum: 0, maximum: 30, default: 0 } }
      responses:
        "200":
          description: Store next in the same transaction as the events.
          content:
            application/json:
              schema:
                type: object
                required: [events, next]
                properties:
                  events: { type: array, items: { $ref: "#/components/schemas/Event" } }
                  next: { type: string }
        "410":
          description: The history has changed behind the cursor. Undo the events whose sequence is above voidAfter, and go on from next.
          content:
            application/json:
              schema:
                type: object
                required: [code, message, voidAfter, next]
                properties:
                  code: { type: string }
                  message: { type: string }
                  voidAfter: { type: integer, format: int64 }
                  next: { type: string }
        default: { $ref: "#/components/responses/Refusal" }
components:
  securitySchemes:
    staff:
      type: http
      scheme: basic
      description: The user is the ID of an operator's session, and the password is that session's.
  parameters:
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      required: true
      description: Your own name for this change, in printable ASCII. It is remembered for good.
      schema: { type: string, minLength: 1, maxLength: 128 }
    Account: { name: account, in: path, required: true, schema: { type: integer, minimum: 1, maximum: 999999 } }
    Reference: { name: reference, in: path, required: true, description: "The Idempotency-Key with which it was held.", schema: { type: string } }
  requestBodies:
    Money:
      required: true
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [account, asset, amount]
            properties:
              account: { type: integer, minimum: 0, maximum: 999999, description: "Only a deposit can name 0." }
              asset: { type: string, example: USD }
              amount: { $ref: "#/components/schemas/Decimal" }
              attempt: { $ref: "#/components/schemas/Attempt" }
    Attempt:
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            properties:
              attempt: { $ref: "#/components/schemas/Attempt" }
  responses:
    IssuedKey:
      description: The status is 201 if it is new, and 200 for a repeat. A revoked key has no secret and no password.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Key" }
    Transfer:
      description: A deposit or a hold has the status 201 if it is new. Only a withdrawal has a state.
      content:
        application/json:
          schema:
            type: object
            required: [reference, account, asset, amount]
            properties:
              reference: { type: string }
              account: { type: integer }
              asset: { type: string }
              amount: { $ref: "#/components/schemas/Decimal" }
              state: { type: string, enum: [holding, held, approved, cancelling, cancelled] }
              repeated: { type: boolean }
    Refusal:
      description: |
        400 is a malformed request, 401 a wrong password, 403 a missing role, and 404 an unknown name.
        409 says that the key or the withdrawal has been used otherwise, and 422 that the venue's state does not allow the change.
        After 429 or 5xx the change may have been made, wholly or in part: repeat it.
      content:
        application/json:
          schema:
            type: object
            required: [code, message]
            properties:
              code: { type: string, example: InsufficientFunds }
              message: { type: string }
  schemas:
    Attempt: { type: integer, minimum: 1, maximum: 1000000000, default: 1, description: "A request that got 422 stays refused. Raise this to try it again under the same key." }
    Decimal: { type: string, pattern: '^-?[0-9]+(\.[0-9]+)?$', example: "2500.50" }
    Rights: { type: string, enum: [read, trade], default: read }
    OrdersPerSecond: { type: integer, minimum: 0, maximum: 1000000000, default: 1000, description: "0 is no limit." }
    Burst: { type: integer, minimum: 1, maximum: 1000000000, default: 1000 }
    Key:
      type: object
      required: [key, account, rights, session, revoked]
      properties:
        key: { type: string }
        account: { type: integer }
        rights: { $ref: "#/components/schemas/Rights" }
        session: { type: integer }
        revoked: { type: boolean }
        ordersPerSecond: { type: integer }
        secret: { type: string, description: "For the web API." }
        password: { type: string, description: "For the other ports." }
        repeated: { type: boolean }
    Account:
      type: object
      required: [account, sequence, blocked, withdrawalsFrozen, balances, positions]
      properties:
        account: { type: integer }
        sequence: { type: integer, format: int64 }
        blocked: { type: boolean }
        withdrawalsFrozen: { type: boolean }
        balances:
          type: array
          items:
            type: object
            required: [asset, balance, holds]
            properties:
              asset: { type: string }
              balance: { $ref: "#/components/schemas/Decimal" }
              holds: { $ref: "#/components/schemas/Decimal" }
        positions:
          type: array
          items:
            type: object
            required: [instrument, size]
            properties:
              instrument: { type: string }
              size: { $ref: "#/components/schemas/Decimal" }
    Event:
      oneOf:
        - $ref: "#/components/schemas/Fill"
        - $ref: "#/components/schemas/Liquidation"
        - $ref: "#/components/schemas/Movement"
      discriminator:
        propertyName: type
        mapping:
          fill: "#/components/schemas/Fill"
          liquidation: "#/components/schemas/Liquidation"
          transfer: "#/components/schemas/Movement"
    Place:
      type: object
      required: [type, sequence, index, time]
      properties:
        type: { type: string }
        sequence: { type: integer, format: int64, description: "The number of the record that caused it." }
        index: { type: integer, description: "Its place among that record's events, from 0." }
        time: { type: string, format: date-time }
    Fill:
      allOf:
        - $ref: "#/components/schemas/Place"
        - type: object
          description: One side of an execution. The balance in asset changes by proceeds, less funding and fee.
          required: [account, execution, session, orderRef, instrument, side, liquidity, price, quantity, asset, proceeds, funding, fee]
          properties:
            account: { type: integer }
            execution: { type: string }
            session: { type: integer }
            orderRef: { type: string }
            instrument: { type: string }
            side: { type: string, enum: [Buy, Sell] }
            liquidity: { type: string }
            price: { $ref: "#/components/schemas/Decimal" }
            quantity: { $ref: "#/components/schemas/Decimal" }
            asset: { type: string }
            proceeds: { $ref: "#/components/schemas/Decimal" }
            funding: { $ref: "#/components/schemas/Decimal" }
            fee: { $ref: "#/components/schemas/Decimal" }
    Liquidation:
      allOf:
        - $ref: "#/components/schemas/Place"
        - type: object
          description: Its fills, penalty and payment also come as events of their own.
          required: [account, instrument, quantity, penalty, insurancePaid]
          properties:
            account: { type: integer }
            instrument: { type: string }
            quantity: { $ref: "#/components/schemas/Decimal" }
            penalty: { $ref: "#/components/schemas/Decimal" }
            insurancePaid: { $ref: "#/components/schemas/Decimal" }
    Movement:
      allOf:
        - $ref: "#/components/schemas/Place"
        - type: object
          description: Account 0 is the venue's fees, -1 the insurance fund, and -2 the world outside.
          required: [kind, from, to, asset, amount]
          properties:
            kind: { type: string, example: Deposit }
            from: { type: integer }
            to: { type: integer }
            asset: { type: string }
            amount: { $ref: "#/components/schemas/Decimal" }
            reference: { type: string }
