/* Preloaded into `skein`: every name leads to the address NAMES_LEAD_TO. With NO_IPV6 set, the kernel seems to lack IPv6.
 * Otherwise an IPv6 socket takes no IPv4 unless it asks to, as with net.ipv6.bindv6only. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <netdb.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

typedef int lookup(const char *, const char *, const struct addrinfo *, struct addrinfo **);

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    return ((lookup *)dlsym(RTLD_NEXT, "getaddrinfo"))(getenv("NAMES_LEAD_TO"), service, hints, found);
}

int socket(int family, int type, int protocol) {
    if (family == AF_INET6 && getenv("NO_IPV6")) {
        errno = EAFNOSUPPORT;
        return -1;
    }
    int file = syscall(SYS_socket, family, type, protocol), yes = 1;
    if (file >= 0 && family == AF_INET6) setsockopt(file, IPPROTO_IPV6, IPV6_V6ONLY, &yes, sizeof yes);
    return file;
}
