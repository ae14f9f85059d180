/* OpenSSL called from C, for record_costs.py. It relies on the private layout of CPython's _ssl._SSLSocket. */
#include <Python.h>
#include <openssl/ssl.h>
typedef struct { PyObject_HEAD PyObject *socket; SSL *ssl; } Private;
static char text[1 << 17];

static PyObject *decrypt(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    SSL *ssl = ((Private *)args[0])->ssl;
    BIO *incoming = SSL_get_rbio(ssl);
    int size = 0;
    BIO_write(incoming, PyBytes_AS_STRING(args[1]), Py_SIZE(args[1]));
    while (BIO_ctrl_pending(incoming)) size += SSL_read(ssl, text + size, sizeof text - size);
    return PyBytes_FromStringAndSize(text, size);
}

static PyObject *encrypt(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    SSL *ssl = ((Private *)args[0])->ssl;
    SSL_write(ssl, PyBytes_AS_STRING(args[1]), Py_SIZE(args[1]));
    return PyBytes_FromStringAndSize(text, BIO_read(SSL_get_wbio(ssl), text, sizeof text));
}

static PyMethodDef functions[] = {{"decrypt", (PyCFunction)decrypt, METH_FASTCALL}, {"encrypt", (PyCFunction)encrypt, METH_FASTCALL}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "linked", NULL, -1, functions};
PyMODINIT_FUNC PyInit_linked(void) { return PyModule_Create(&definition); }
