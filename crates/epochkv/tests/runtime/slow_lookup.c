/* Replaces getaddrinfo for the process that preloads it. No name server is asked.
 * The first lookup of "once.test" gives the loopback address. Every other lookup never returns. */
#include <netdb.h>
#include <netinet/in.h>
#include <stdatomic.h>
#include <string.h>
#include <unistd.h>

static atomic_flag has_answered = ATOMIC_FLAG_INIT;
static struct sockaddr_in address = {.sin_family = AF_INET};
static struct addrinfo answer = {
    .ai_family = AF_INET,
    .ai_socktype = SOCK_STREAM,
    .ai_addrlen = sizeof address,
    .ai_addr = (struct sockaddr *)&address,
};

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints,
                struct addrinfo **result) {
  (void)service;
  (void)hints;
  if (strcmp(name, "once.test") != 0 || atomic_flag_test_and_set(&has_answered)) {
    for (;;) {
      pause();
    }
  }
  address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
  *result = &answer;
  return 0;
}

void freeaddrinfo(struct addrinfo *result) { (void)result; }
