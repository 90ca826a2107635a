// The least that a proxy in user space can do: it copies bytes between sockets and parses nothing. gateway.sh uses it
// as the roofline, and to measure what io_uring or a Unix socket to the server would gain.
//
// Usage: minimal_relay epoll|io_uring LISTEN_PORT SERVER_PORT|SERVER_SOCKET_PATH
#include <arpa/inet.h>
#include <err.h>
#include <liburing.h>
#include <netinet/tcp.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/un.h>
#include <unistd.h>

#define MAX_DESCRIPTORS 4096
#define MAX_EVENTS 256
#define BUFFER_BYTES 16384

static const int enabled = 1;
static int peers[MAX_DESCRIPTORS];
static char buffers[MAX_DESCRIPTORS][BUFFER_BYTES];

static struct sockaddr_in build_loopback_address(const char *port) {
  return (struct sockaddr_in){.sin_family = AF_INET, .sin_port = htons(atoi(port)), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

static void connect_peer(int client, const char *server_address) {
  struct sockaddr_in tcp = build_loopback_address(server_address);
  struct sockaddr_un local = {.sun_family = AF_UNIX};
  strncpy(local.sun_path, server_address, sizeof local.sun_path - 1);
  int is_local = server_address[0] == '/', server = socket(is_local ? AF_UNIX : AF_INET, SOCK_STREAM, 0);
  if (client < 0 || server >= MAX_DESCRIPTORS) errx(1, "no descriptor is left");
  if (connect(server, is_local ? (void *)&local : (void *)&tcp, is_local ? sizeof local : sizeof tcp)) err(1, "connect");
  setsockopt(client, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
  setsockopt(server, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
  peers[client] = server;
  peers[server] = client;
}

// The peer then reads the end of its stream, and is closed in the same way.
static void close_socket(int descriptor) {
  int peer = peers[descriptor];
  if (peer >= 0) {
    shutdown(peer, SHUT_RDWR);
    peers[peer] = -1;
  }
  close(descriptor);
}

static void watch_socket(int epoll, int descriptor) {
  epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &(struct epoll_event){.events = EPOLLIN, .data.fd = descriptor});
}

static void relay_with_epoll(int listener, const char *server_address) {
  int epoll = epoll_create1(0);
  watch_socket(epoll, listener);
  for (struct epoll_event events[MAX_EVENTS];;) {
    for (int index = 0, count = epoll_wait(epoll, events, MAX_EVENTS, -1); index < count; index++) {
      int descriptor = events[index].data.fd;
      if (descriptor == listener) {
        int client = accept(listener, NULL, NULL);
        connect_peer(client, server_address);
        watch_socket(epoll, client);
        watch_socket(epoll, peers[client]);
        continue;
      }
      ssize_t length = recv(descriptor, buffers[0], BUFFER_BYTES, 0);
      if (length > 0) send(peers[descriptor], buffers[0], length, MSG_NOSIGNAL);
      else close_socket(descriptor);
    }
  }
}

// Queues the send of `length` received bytes, if any, and then the next receive into the same buffer.
static void queue_transfer(struct io_uring *ring, int descriptor, int length) {
  struct io_uring_sqe *entry;
  if (length > 0 && peers[descriptor] >= 0) {
    entry = io_uring_get_sqe(ring);
    io_uring_prep_send(entry, peers[descriptor], buffers[descriptor], length, MSG_NOSIGNAL | MSG_WAITALL);
    entry->flags = IOSQE_IO_HARDLINK | IOSQE_CQE_SKIP_SUCCESS;
    entry->user_data = MAX_DESCRIPTORS;
  }
  entry = io_uring_get_sqe(ring);
  io_uring_prep_recv(entry, descriptor, buffers[descriptor], BUFFER_BYTES, 0);
  entry->ioprio = IORING_RECVSEND_POLL_FIRST;
  entry->user_data = descriptor;
}

static void relay_with_io_uring(int listener, const char *server_address) {
  struct io_uring ring;
  if (io_uring_queue_init(MAX_DESCRIPTORS, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN))
    errx(1, "io_uring_queue_init failed");
  struct io_uring_sqe *entry = io_uring_get_sqe(&ring);
  io_uring_prep_multishot_accept(entry, listener, NULL, NULL, 0);
  entry->user_data = listener;
  for (struct io_uring_cqe *completion;;) {
    io_uring_submit_and_wait(&ring, 1);
    for (; io_uring_peek_cqe(&ring, &completion) == 0; io_uring_cqe_seen(&ring, completion)) {
      int descriptor = completion->user_data, result = completion->res;
      if (descriptor == listener) {
        connect_peer(result, server_address);
        queue_transfer(&ring, result, 0);
        queue_transfer(&ring, peers[result], 0);
      } else if (descriptor < MAX_DESCRIPTORS) {
        if (result > 0) queue_transfer(&ring, descriptor, result);
        else close_socket(descriptor);
      }
    }
  }
}

int main(int argument_count, char **arguments) {
  if (argument_count != 4) errx(2, "usage: minimal_relay epoll|io_uring LISTEN_PORT SERVER_PORT|SERVER_SOCKET_PATH");
  struct sockaddr_in address = build_loopback_address(arguments[2]);
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(listener, SOL_SOCKET, SO_REUSEPORT, &enabled, sizeof enabled);
  if (bind(listener, (void *)&address, sizeof address) || listen(listener, MAX_DESCRIPTORS)) err(1, "listen");
  (strcmp(arguments[1], "epoll") ? relay_with_io_uring : relay_with_epoll)(listener, arguments[3]);
}
