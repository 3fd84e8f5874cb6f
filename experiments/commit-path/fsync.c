/* Three writers, each making 12 KB durable every 600 us, in the ways that a Raft log could. Prints microseconds. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
enum { WRITERS = 3, WRITES = 2500, BYTES = 12288, STEP = 256 << 10 };
static const char *NAMES[] = {"append", "zeros 256 KB ahead (Ratis)", "overwrite", "overwrite, direct", "overwrite, direct+dsync"};
static int mode;
static const char *directory;
static long waits[WRITERS * WRITES], start;
static long now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000L + t.tv_nsec / 1000; }
static int compare(const void *a, const void *b) { return *(long *) a - *(long *) b; }
static void *writer(void *argument) {
    long id = (long) argument, size = 0;
    char path[256], *zeros = aligned_alloc(4096, STEP);
    memset(zeros, 1, STEP);
    snprintf(path, sizeof path, "%s/%d-%ld", directory, mode, id);
    int file = open(path, O_CREAT | O_WRONLY, 0644);
    for (; mode >= 2 && size < WRITES * BYTES; size += STEP) { pwrite(file, zeros, STEP, size); fdatasync(file); }
    if (mode >= 3) { posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED); file = open(path, O_WRONLY | O_DIRECT | (mode == 4 ? O_DSYNC : 0)); }
    for (long i = 0; i < WRITES; i++) {
        long ahead = start + i * 600 - now();
        if (ahead > 0) usleep(ahead);
        long began = now();
        if (mode == 1 && (i + 1) * BYTES > size) size += pwrite(file, zeros, STEP, size);
        pwrite(file, zeros, BYTES, i * BYTES);
        if (mode != 4) fdatasync(file);
        waits[id * WRITES + i] = now() - began;
    }
    return NULL;
}
int main(int count, char **arguments) {
    directory = arguments[1];
    for (mode = 0; mode < 5; mode++) {
        pthread_t threads[WRITERS];
        start = now() + 700000;
        for (long i = 0; i < WRITERS; i++) pthread_create(&threads[i], NULL, writer, (void *) i);
        for (int i = 0; i < WRITERS; i++) pthread_join(threads[i], NULL);
        int n = WRITERS * WRITES;
        qsort(waits, n, sizeof(long), compare);
        printf("%-28s p50 %5ld p90 %5ld p99 %5ld\n", NAMES[mode], waits[n / 2], waits[n * 9 / 10], waits[n * 99 / 100]);
    }
}
