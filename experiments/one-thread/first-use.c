// Prints the median ticks of the time stamp counter for a line: to fetch it in a burst, and then to use it when the last use has ended.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <x86intrin.h>

enum { BYTES = 1 << 29, PAGE = 4096, LINE = 64, ROUNDS = 999, MOST_LINES = 4096 };

static long now(void) {
    _mm_lfence();
    long ticks = __rdtsc();
    _mm_lfence();
    return ticks;
}

static int compare(const void *one, const void *other) { return (*(long *)one > *(long *)other) - (*(long *)one < *(long *)other); }

static double median(long *ticks) {
    qsort(ticks, ROUNDS, sizeof *ticks, compare);
    return ticks[ROUNDS / 2];
}

int main(void) {
    char *memory = aligned_alloc(1 << 21, BYTES);
    madvise(memory, BYTES, MADV_HUGEPAGE);
    memset(memory, 0, BYTES);
    static long places[MOST_LINES], fetching[ROUNDS], using[ROUNDS];
    for (int per_page = 1; per_page <= 16; per_page *= 16) {
        for (int lines = 64; lines <= MOST_LINES; lines *= 2) {
            int pages = lines / per_page;
            for (int round = 0; round < ROUNDS; round++) {
                for (int page = 0; page < pages; page++) {
                    long start = random() % (BYTES / PAGE) * PAGE, first = random();
                    for (int line = 0; line < per_page; line++) places[page + line * pages] = start + (first + 17 * line) * LINE % PAGE;
                }
                long zero = 0, began = now();
                for (int line = 0; line < lines; line++) zero += *(volatile long *)(memory + places[line]);
                long fetched = now();
                for (int line = 0; line < lines; line++) zero = *(volatile long *)(memory + places[line] + zero);
                using[round] = now() - fetched;
                fetching[round] = fetched - began;
            }
            printf("%d to a page, %d lines: fetch %.1f, first use %.1f\n", per_page, lines, median(fetching) / lines, median(using) / lines);
        }
    }
}
