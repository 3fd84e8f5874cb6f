void pf(char **lines, long count, long to_write) {
    if (to_write) {
        for (long place = 0; place < count; place++) __builtin_prefetch(lines[place], 1, 3);
    } else {
        for (long place = 0; place < count; place++) __builtin_prefetch(lines[place], 0, 3);
    }
}
