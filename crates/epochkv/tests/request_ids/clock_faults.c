// A library for LD_PRELOAD that gives one process a wrong wall clock without privileges.
//
// The file $CLOCK_OFFSET_FILE holds the clock's error in seconds, as one native 64-bit integer. It is
// mapped, so a change in place takes effect at once.

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t *offset_s;

__attribute__((constructor)) static void map_offset_file(void) {
    int descriptor = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY);
    void *address = mmap(NULL, sizeof *offset_s, PROT_READ, MAP_SHARED, descriptor, 0);
    if (address == MAP_FAILED) {
        abort();
    }
    close(descriptor);
    offset_s = address;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int status = syscall(SYS_clock_gettime, clock, time);
    if (status == 0 && clock == CLOCK_REALTIME && offset_s != NULL) {
        time->tv_sec += *offset_s;
    }
    return status;
}
