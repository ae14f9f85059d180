#include "tls.h"

#include <dlfcn.h>
#include <structmember.h>
#include <sys/socket.h>

#define MOST_UNSENT_BYTES (16 * 1024)
#define SESSION_BYTES 8192 /* About the size of an SSL */

/* From OpenSSL's public headers, 1.1.1 to 4. They are repeated here so that installing needs none. */
enum { EX_INDEX_SSL = 0, WANT_READ = 2, ZERO_RETURN = 6, CTRL_FLUSH = 11, RETRY_READ = 0x09, SOURCE_SINK = 0x0400 };
#define FUNCTIONS(F) \
    F(int, SSL_read, void *, void *, int) F(int, SSL_write, void *, const void *, int) F(int, SSL_get_error, void *, int) \
    F(void, SSL_set_bio, void *, void *, void *) F(void, ERR_clear_error, void) F(void *, BIO_new, void *) \
    F(void *, BIO_get_data, void *) F(void, BIO_set_data, void *, void *) F(void, BIO_set_flags, void *, int) \
    F(void *, BIO_meth_new, int, const char *) F(int, BIO_meth_set_read, void *, void *) \
    F(int, BIO_meth_set_write, void *, void *) F(int, BIO_meth_set_ctrl, void *, void *) \
    F(int, CRYPTO_get_ex_new_index, int, long, void *, void *, void *, void *)
#define DECLARE(result, name, ...) static result (*name)(__VA_ARGS__);
FUNCTIONS(DECLARE)

static void *bio_method;
/* `ssl` doesn't tell an object's SSL, but OpenSSL announces each new one. */
static _Thread_local void *newest;

static void note_new(void *ssl, void *item, void *data, int index, long number, void *pointer) { newest = ssl; }

static int bio_read(void *bio, char *out, int most) {
    Slice *received = &((Records *)BIO_get_data(bio))->received;
    size_t size = Py_MIN(received->size, (size_t)most);
    return size ? (memcpy(out, take_bytes(received, size), size), (int)size) : -1;
}

static int bio_write(void *bio, const char *data, int size) {
    return buffer_append(&((Records *)BIO_get_data(bio))->unsent, data, size) ? size : -1;
}

static long bio_control(void *bio, int command, long number, void *pointer) { return command == CTRL_FLUSH; }

PyObject *find_openssl(PyObject *module, PyObject *path) {
    void *library = dlopen(PyBytes_Check(path) ? bytes_of(path) : NULL, RTLD_NOW | RTLD_NOLOAD);
#define FIND(result, name, ...) &&(name = dlsym(library, #name))
    bool found = library FUNCTIONS(FIND) && (bio_method = BIO_meth_new(SOURCE_SINK, "kestrel")) &&
                 BIO_meth_set_read(bio_method, bio_read) && BIO_meth_set_write(bio_method, bio_write) &&
                 BIO_meth_set_ctrl(bio_method, bio_control);
    return PyBool_FromLong(found && CRYPTO_get_ex_new_index(EX_INDEX_SSL, 0, NULL, note_new, NULL, NULL) >= 0);
}

void prefetch_session(const Records *tls) {
    prefetch_at(tls->bio, 0), prefetch_at(tls->bio, 64);
    for (size_t at = 0; at < SESSION_BYTES; at += 64) prefetch_at(tls->ssl, at);
}

/* The session's end now reads as the socket's, so whoever reads that closes it. */
static void end_input(Records *tls) { tls->is_over = true, shutdown(tls->descriptor, SHUT_RD); }

ssize_t open_records(Records *tls, Slice received, uint8_t content[CONTENT_BYTES]) {
    int size = 0, error = 0;
    for (tls->received = received; tls->received.size && !tls->is_over && !error;) {
        int count = SSL_read(tls->ssl, content + size, CONTENT_BYTES - size);
        if (count > 0) size += count;
        else if ((error = SSL_get_error(tls->ssl, count)) == ZERO_RETURN) end_input(tls);
    }
    bool is_sound = error == ZERO_RETURN || !error || (error == WANT_READ && !tls->received.size);
    tls->received.size = 0;
    if (error) ERR_clear_error();
    /* A client could make OpenSSL write alerts without end. */
    return is_sound && tls->unsent.size <= MOST_UNSENT_BYTES ? size : -1;
}

bool seal_records(Records *tls, Slice content) {
    if (!buffer_reserve(&tls->unsent, content.size + content.size / 4 + 256)) return false;
    for (int count = 0; content.size; take_bytes(&content, count))
        if ((count = SSL_write(tls->ssl, content.at, (int)Py_MIN(content.size, INT_MAX))) <= 0) {
            if (!tls->is_over) end_input(tls); /* It has failed for good, perhaps for lack of memory. */
            return ERR_clear_error(), true;
        }
    return true;
}

static PyObject *records_wrap(Records *self, PyObject *make) {
    if (self->owner) return PyErr_Format(PyExc_RuntimeError, "the session has its SSLObject");
    newest = NULL, self->owner = PyObject_CallNoArgs(make), self->ssl = newest;
    return Py_XNewRef(self->owner);
}

static PyObject *records_attach(Records *self, PyObject *unused) {
    if (bio_method && self->owner && self->ssl && !self->bio && (self->bio = BIO_new(bio_method)))
        BIO_set_data(self->bio, self), BIO_set_flags(self->bio, RETRY_READ), SSL_set_bio(self->ssl, self->bio, self->bio);
    return PyBool_FromLong(self->bio != NULL);
}

static PyObject *records_open(Records *self, PyObject *received) {
    uint8_t content[CONTENT_BYTES];
    Py_buffer view;
    if (PyObject_GetBuffer(received, &view, PyBUF_SIMPLE) < 0) return NULL;
    ssize_t size = self->bio ? open_records(self, (Slice){view.buf, view.len}, content) : -1;
    PyBuffer_Release(&view);
    return PyErr_Occurred() ? NULL : Py_BuildValue("y#", size < 0 ? NULL : content, size);
}

static PyObject *records_seal(Records *self, PyObject *content) {
    Py_buffer view;
    if (PyObject_GetBuffer(content, &view, PyBUF_SIMPLE) < 0) return NULL;
    bool is_sealed = !self->bio || seal_records(self, (Slice){view.buf, view.len});
    PyObject *records = is_sealed ? buffer_to_bytes(&self->unsent) : NULL;
    PyBuffer_Release(&view), buffer_free(&self->unsent);
    return records;
}

static void records_dealloc(Records *self) {
    Py_XDECREF(self->owner), buffer_free(&self->unsent), Py_TYPE(self)->tp_free(self);
}

PyTypeObject RecordsType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "kestrel.http._sockets.Records", .tp_basicsize = sizeof(Records), .tp_new = PyType_GenericNew,
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE, .tp_dealloc = (destructor)records_dealloc,
    .tp_members = (PyMemberDef[]){{"descriptor", T_INT, offsetof(Records, descriptor)},
                                  {"is_over", T_BOOL, offsetof(Records, is_over)}, {0}},
    .tp_methods = (PyMethodDef[]){{"wrap", (PyCFunction)records_wrap, METH_O}, {"seal", (PyCFunction)records_seal, METH_O},
                                  {"attach", (PyCFunction)records_attach, METH_NOARGS},
                                  {"open", (PyCFunction)records_open, METH_O}, {0}},
};
