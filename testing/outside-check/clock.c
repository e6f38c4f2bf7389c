/* Preloaded into one node. Adds the seconds in the file $CLOCK_FILE, a native long, to that process's wall clock. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

int clock_gettime(clockid_t id, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    static volatile long *seconds;
    if (!seconds) {
        real = dlsym(RTLD_NEXT, "clock_gettime");
        seconds = mmap(0, sizeof *seconds, PROT_READ, MAP_SHARED, open(getenv("CLOCK_FILE"), O_RDONLY | O_CLOEXEC), 0);
    }
    int result = real(id, time);
    if (id == CLOCK_REALTIME) time->tv_sec += *seconds;
    return result;
}
