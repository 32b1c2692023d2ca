/* Preloaded into a node: while the file NO_SOCKET_DIAG exists, its kernel seems unable to tell who owns a socket. */
#define _GNU_SOURCE
#include <errno.h>
#include <linux/netlink.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

int socket(int domain, int type, int protocol) {
    if (domain != AF_NETLINK || protocol != NETLINK_SOCK_DIAG || access(getenv("NO_SOCKET_DIAG"), F_OK) != 0)
        return syscall(SYS_socket, domain, type, protocol);
    errno = EPROTONOSUPPORT;
    return -1;
}
