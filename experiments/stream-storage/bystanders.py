"""What the venue's bulk writers do to the Raft logs' fsync at peak, on one disk (journal/024).

    python3 bystanders.py DIRECTORY SECONDS ROUNDS 'streams=0 archives=0' 'stagger=1' ...

Each argument is a case: changes to DEFAULTS. The cases take turns, so that they share whatever else the disk is doing.
"""
import mmap, multiprocessing, os, shutil, sys, time

DEFAULTS = dict(zeros=256, streams=5, archives=2, burst=256, stagger=0, direct=0, archive_mb_s=0, raft_mb_s=23)
STREAM_BYTES_PER_S = 14e6
CHUNK_BYTES, CHUNK_INTERVAL_S = 14 << 20, 0.75
ENTRIES_PER_S = 1000


def sleep_until(moment):
    time.sleep(max(0, moment - time.monotonic()))


def raft(path, case, start, end, index):
    file, position, zeroed, due, waits = os.open(path, os.O_CREAT | os.O_WRONLY), 0, 0, start, []
    entry, zeros = b'x' * (case['raft_mb_s'] * 10**6 // ENTRIES_PER_S), bytes(case['zeros'] << 10)
    while due < end:
        sleep_until(due)
        began = time.monotonic()
        entries = 1 + int((began - due) * ENTRIES_PER_S)
        while zeros and position + entries * len(entry) > zeroed:
            zeroed += os.pwrite(file, zeros, zeroed)
        position += os.pwrite(file, entry * entries, position)
        os.fdatasync(file)
        done = time.monotonic()
        waits += [done - due - n / ENTRIES_PER_S for n in range(entries)]  # From when each entry was due.
        due += entries / ENTRIES_PER_S
    return waits


def bulk(path, case):
    file = os.open(path, os.O_CREAT | os.O_WRONLY | (os.O_DIRECT if case['direct'] else 0))
    burst = mmap.mmap(-1, case['burst'] << 10)
    burst.write(os.urandom(len(burst)))

    def write():
        os.write(file, burst)
        if not case['direct']:
            os.fdatasync(file)
    return write, len(burst)


def stream(path, case, start, end, index):
    write, size = bulk(path, case)
    due = start + case['stagger'] * index / case['streams'] * size / STREAM_BYTES_PER_S
    while due < end:
        sleep_until(due)
        write()
        due += size / STREAM_BYTES_PER_S


def archive(path, case, start, end, index):
    write, size = bulk(path, case)
    for chunk in range(int((end - start) / CHUNK_INTERVAL_S)):
        sleep_until(start + chunk * CHUNK_INTERVAL_S)
        for _ in range(CHUNK_BYTES // size):
            time.sleep(size / (case['archive_mb_s'] or 100) / 1e6)  # Compressing alone goes at 100 MB/s.
            write()


def run(directory, case, seconds):
    os.makedirs(directory)
    writers = [(job, i) for job, n in ((raft, 3), (stream, case['streams']), (archive, case['archives'])) for i in range(n)]
    start = time.monotonic() + 0.15
    with multiprocessing.Pool(len(writers)) as pool:
        jobs = [pool.apply_async(job, (f'{directory}/{job.__name__}{i}', case, start, start + seconds, i)) for job, i in writers]
        logs = [job.get() for job in jobs][:3]
    shutil.rmtree(directory)
    os.sync()
    return [sorted(three)[1] for three in zip(*logs)]  # An entry is committed by the second disk to have it.


if __name__ == '__main__':
    results = {text: [] for text in sys.argv[4:]}
    for _ in range(int(sys.argv[3])):
        for text, waits in results.items():
            changes = {key: int(value) for key, value in (change.split('=') for change in text.split())}
            waits += run(sys.argv[1], DEFAULTS | changes, float(sys.argv[2]))
    for text, waits in results.items():
        waits.sort()
        print(f'{text:50}', *(f'p{100 * q:g} {1e3 * waits[int(q * (len(waits) - 1))]:6.2f} ' for q in (.5, .9, .99, .999)))
