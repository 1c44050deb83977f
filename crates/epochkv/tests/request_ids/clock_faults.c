// A library for LD_PRELOAD that gives one process a wrong wall clock without privileges.
//
// The file $CLOCK_OFFSET_FILE holds the clock's error in seconds, as one native 64-bit integer. It is
// mapped, so a change in place takes effect at once.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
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

#ifdef __x86_64__
// Release 0.1.0 calls the vDSO without the C library, so this process's copy of that function
// becomes a jump to the one above.
__attribute__((constructor)) static void redirect_vdso(void) {
    if (getenv("CLOCK_REDIRECTS_VDSO") == NULL) {
        return;
    }
    void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime");
    void *target = clock_gettime;
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0}; // movabs $target, %rax; jmp *%rax
    memcpy(jump + 2, &target, sizeof target);
    int descriptor = open("/proc/self/mem", O_WRONLY);
    if (pwrite(descriptor, jump, sizeof jump, (off_t)entry) != sizeof jump) {
        abort();
    }
    close(descriptor);
}
#endif
