// How late does a thread wake while workers keep its cores busy? See journal/threads.md.
//
//   cc -O2 -pthread wake-up.c -o wake-up && taskset -c 0-3 ./wake-up plain|nice|idle|long|short|both
//
// Four workers spin. Four others, like a node's network threads, each sleep for about half a
// millisecond and then work for 50 us.
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { THREADS = 4, WAKES = 3000 };
static const char *mode;
static double late_ms[THREADS * WAKES];

static int is(const char *name) { return !strcmp(mode, name); }

static double now_ms(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1e3 + t.tv_nsec / 1e6;
}

static void schedule(uint32_t policy, int32_t nice, uint64_t slice_ns) {
    struct { uint32_t size, policy; uint64_t flags; int32_t nice; uint32_t priority; uint64_t slice, unused[2]; }
        attributes = {48, policy, 0, nice, 0, slice_ns, {0, 0}};
    if (syscall(SYS_sched_setattr, 0, &attributes, 0)) perror("sched_setattr");
}

static void *worker(void *unused) {
    if (is("nice")) schedule(SCHED_OTHER, 5, 0);
    if (is("idle")) schedule(SCHED_IDLE, 0, 0);
    if (is("long") || is("both")) schedule(SCHED_OTHER, 0, 10000000);
    for (;;) now_ms();
    return unused;
}

static void *sleeper(void *results) {
    if (is("short") || is("both")) schedule(SCHED_OTHER, 0, 200000);
    for (int i = 0; i < WAKES; i++) {
        int us = 100 + rand() % 800;
        double due = now_ms() + us / 1e3;
        usleep(us);
        double woke = now_ms();
        ((double *)results)[i] = woke - due;
        while (now_ms() < woke + 0.05) {}
    }
    return NULL;
}

static int ascending(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

int main(int count, char **arguments) {
    mode = count > 1 ? arguments[1] : "plain";
    pthread_t threads[THREADS];
    for (int i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, worker, NULL);
    for (int i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, sleeper, late_ms + i * WAKES);
    for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    int all = THREADS * WAKES;
    double sum = 0;
    for (int i = 0; i < all; i++) sum += late_ms[i];
    qsort(late_ms, all, sizeof(double), ascending);
    printf("%-6s mean %.3f  p50 %.3f  p90 %.3f  p99 %.3f ms\n", mode, sum / all, late_ms[all / 2], late_ms[all * 9 / 10], late_ms[all * 99 / 100]);
}
