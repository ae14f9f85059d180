/* A TLS session's records, which the OpenSSL that `ssl` has loaded opens and seals. None of it needs the interpreter. */
#pragma once

#include "base.h"

/* Room for the longest read, and for the record that an earlier read began. */
#define CONTENT_BYTES (160 * 1024)

typedef struct {
    PyObject_HEAD
    /* `ssl` is the SSL of `owner`, an `SSLObject`. It is NULL until that is attached. */
    PyObject *owner;
    void *ssl, *bio;
    /* What OpenSSL is to read, and what it has written. */
    Slice received;
    Buffer unsent;
    int descriptor;
    char is_over;
} Records;

extern PyTypeObject RecordsType;

/* Returns the size of the content of the records that are now whole, or -1 after a bad one. */
ssize_t open_records(Records *tls, Slice received, uint8_t content[CONTENT_BYTES]);
/* Adds to `unsent`. False if memory is short, and then nothing was added. */
bool seal_records(Records *tls, Slice content);
/* A session has left the processor's caches since its last request. */
void prefetch_session(const Records *tls);
PyObject *find_openssl(PyObject *module, PyObject *path);
