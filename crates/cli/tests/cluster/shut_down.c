// Shuts down the ext4 that is mounted at argv[1], as a power cut would: neither its dirty pages nor its journal are written.
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/ioctl.h>

#define EXT4_IOC_SHUTDOWN _IOR('X', 125, uint32_t)

int main(int argc, char **argv) {
    uint32_t no_log_flush = 2;
    if (argc == 2 && ioctl(open(argv[1], O_RDONLY), EXT4_IOC_SHUTDOWN, &no_log_flush) == 0) return 0;
    perror("cannot shut the file system down");
    return 1;
}
