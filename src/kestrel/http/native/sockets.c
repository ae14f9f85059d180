/* Reads and answers many sockets in one pass each. `sockets.py` owns them, and `_sockets.pyi` has the signatures.
 *
 * A pass takes its sockets, works on them without the interpreter, and gives them back. The middle part may run on a
 * thread of its own. Its sockets are `waiting` meanwhile, so the loop leaves them alone.
 */
#include "lines.h"
#include "tls.h"

#include <pthread.h>
#include <structmember.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#define READ_BYTES (128 * 1024)
#define HEAD_BYTES (17 * 1024) /* A whole TLS record */
#define DROPPED_FOR_ONE_READ 8 /* Dropping so many bytes costs about as much as reading one. */
#define EVENTS (EPOLLIN | EPOLLRDHUP | EPOLLET)
#define MOST_READY 64
#define MOST_BESIDE 4096
#define LOCKED_SOCKETS 8 /* Other threads get the interpreter this often. Taking it back can cost milliseconds. */
#define COST_OF_READ 2048 /* In bytes, so that small requests fill a pass too. */
#define NOTHING -2 /* The size of an input that is not there yet. -1 stands for an error. */

typedef struct {
    PyObject_HEAD
    /* The head that the client repeats, before and after the digits of its Content-Length. */
    PyObject *before, *after, *tls, *form;
    struct Pass *pass;
    Py_ssize_t unwanted_bytes;
    int descriptor;
    char waiting, unsettled, used, reads_only_head;
} Socket;

/* One socket's part in a pass. `text` is its input or output. It lies in `kept` if it must outlast a stack frame. */
typedef struct {
    Socket *socket;
    Records *tls;
    PyObject *answer;
    const uint8_t *text;
    Buffer kept;
    /* `done` is how much was sent, or where the body begins if the input matches the template. */
    Py_ssize_t size, done, index;
    uint32_t events;
    bool has_more;
} Slot;

typedef struct Pass {
    /* The arguments, which own the lists. A pass that answers has only `left`, and `lines` is the decoder's capsule. */
    PyObject *arguments, *senders, *bodies, *others, *zipped, *decoded, *counts, *sizes, *lines, *left;
    LineDecoder decoder;
    Py_ssize_t room, room_to_decode, count;
    double deadline;
    int poller, wake;
    pthread_t thread;
    bool is_running;
    Slot slots[];
} Pass;

static void join(Pass *pass) {
    if (!pass || !pass->is_running) return;
    Py_BEGIN_ALLOW_THREADS pthread_join(pass->thread, NULL); Py_END_ALLOW_THREADS
    pass->is_running = false;
}

static void socket_dealloc(Socket *self) {
    Py_XDECREF(self->before), Py_XDECREF(self->after), Py_XDECREF(self->tls), Py_XDECREF(self->form);
    Py_TYPE(self)->tp_free(self);
}

#define MEMBER(name, type) {#name, type, offsetof(Socket, name), 0, NULL}
static PyMemberDef members[] = {
    MEMBER(before, T_OBJECT_EX), MEMBER(after, T_OBJECT_EX), MEMBER(tls, T_OBJECT), MEMBER(form, T_OBJECT_EX),
    MEMBER(waiting, T_BOOL), MEMBER(unsettled, T_BOOL), MEMBER(used, T_BOOL), MEMBER(descriptor, T_INT),
    MEMBER(unwanted_bytes, T_PYSSIZET), MEMBER(reads_only_head, T_BOOL), {0},
};

/* An error counts as nothing sent. Python finds it again when it retries. */
static ssize_t send_bytes(const Socket *socket, const void *data, size_t size) {
    ssize_t sent = send(socket->descriptor, data, size, MSG_DONTWAIT | MSG_NOSIGNAL);
    return Py_MAX(sent, 0);
}

static PyObject *socket_send(Socket *self, PyObject *data) {
    return PyLong_FromSsize_t(PyBytes_Check(data) ? send_bytes(self, bytes_of(data), Py_SIZE(data)) : 0);
}

static PyObject *socket_reclaim(Socket *self, PyObject *unused) { return join(self->pass), Py_NewRef(Py_None); }

static PyTypeObject SocketType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "kestrel.http._sockets.Socket", .tp_basicsize = sizeof(Socket), .tp_new = PyType_GenericNew,
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE, .tp_dealloc = (destructor)socket_dealloc, .tp_members = members,
    .tp_methods = (PyMethodDef[]){{"send", (PyCFunction)socket_send, METH_O},
                                  {"reclaim", (PyCFunction)socket_reclaim, METH_NOARGS}, {0}},
};

/* Takes the reference to `item`, which may be NULL after an error. */
static bool append(PyObject *list, PyObject *item) {
    bool appended = item && PyList_Append(list, item) == 0;
    Py_XDECREF(item);
    return appended;
}

/* Whether it has a session that only Python can use. */
static bool has_slow_tls(const Slot *slot) { return !slot->tls && slot->socket->tls && slot->socket->tls != Py_None; }

static Slot *take(Pass *pass, Socket *socket) {
    Records *tls = socket->tls && PyObject_TypeCheck(socket->tls, &RecordsType) ? (Records *)socket->tls : NULL;
    socket->waiting = true, socket->pass = pass; /* Later input stays in the kernel, behind what is read now. */
    tls = tls && tls->bio ? (Records *)Py_NewRef(tls) : NULL;
    pass->slots[pass->count] = (Slot){(Socket *)Py_NewRef(socket), tls, .size = NOTHING};
    return &pass->slots[pass->count++];
}

static void give_back(Pass *pass) {
    for (Slot *slot = pass->slots; pass->count; pass->count--, slot++) {
        slot->socket->pass = NULL, free(slot->kept.at);
        Py_DECREF(slot->socket), Py_XDECREF(slot->tls), Py_XDECREF(slot->answer);
    }
}

static void end_pass(PyObject *capsule) {
    Pass *pass = PyCapsule_GetPointer(capsule, "pass");
    join(pass), give_back(pass), Py_DECREF(pass->arguments), Py_XDECREF(pass->left), Py_XDECREF(pass->lines), free(pass);
}

static PyObject *new_pass(Pass **pass, const Pass *model, size_t slots) {
    *pass = malloc(sizeof(Pass) + slots * sizeof(Slot));
    PyObject *capsule = *pass ? PyCapsule_New(*pass, "pass", end_pass) : PyErr_NoMemory();
    if (capsule) **pass = *model, Py_INCREF(model->arguments);
    else free(*pass);
    return capsule;
}

/* If no thread can be had, the work is done at once. */
static void start(Pass *pass, void *(*work)(void *)) {
    if (!(pass->is_running = pass->wake >= 0 && !pthread_create(&pass->thread, NULL, work, pass))) {
        PyThreadState *thread = pass->count >= LOCKED_SOCKETS ? PyEval_SaveThread() : NULL;
        work(pass), relock(thread), PyErr_Clear(); /* A slot that lacked memory says so itself. */
    }
}

/* Where `expected` ends, if the input begins with it. It takes constant time, since a head holds a token. */
static const uint8_t *skip(const uint8_t *at, const uint8_t *end, PyObject *expected) {
    if (!expected || !PyBytes_Check(expected) || end - at < PyBytes_GET_SIZE(expected)) return NULL;
    uint8_t difference = 0;
    for (Py_ssize_t i = 0; i < PyBytes_GET_SIZE(expected); i++) difference |= at[i] ^ ((uint8_t *)bytes_of(expected))[i];
    return difference ? NULL : at + PyBytes_GET_SIZE(expected);
}

/* Where the body begins, if the input is exactly one request with the socket's head. Otherwise 0. */
static Py_ssize_t find_body(const Slot *slot) {
    if (slot->size <= 0 || slot->size >= READ_BYTES) return 0;
    const uint8_t *end = slot->text + slot->size, *at = skip(slot->text, end, slot->socket->before), *digits = at;
    long length = 0;
    while (at && at < end && at < digits + 7 && is_digit(*at)) length = 10 * length + *at++ - '0';
    at = at == digits ? NULL : skip(at, end, slot->socket->after);
    return at && end - at == length ? at - slot->text : 0;
}

static void decode(Pass *pass, Slot *slot) {
    if (!(slot->done = find_body(slot)) || slot->socket->form == pass->zipped || pass->room_to_decode <= 0) return;
    slot->events = pass->decoder.add(pass->decoder.router, (Slice){slot->text + slot->done, slot->size - slot->done});
    if (slot->events) pass->room_to_decode -= slot->size - slot->done + COST_OF_READ;
}

/* Reads, decrypts and decodes, so that the request passes through the same few cache lines as the one before. */
static void read_one(Pass *pass, Slot *slot, uint8_t input[READ_BYTES + CONTENT_BYTES]) {
    Socket *socket = slot->socket;
    if (slot->tls) prefetch_session(slot->tls);
    ssize_t wanted = socket->reads_only_head ? HEAD_BYTES : READ_BYTES, size = 1;
    while (socket->unwanted_bytes > 0 && size > 0) {
        size = Py_MIN(socket->unwanted_bytes, READ_BYTES);
        size = recv(socket->descriptor, input, size, MSG_DONTWAIT | MSG_TRUNC); /* TCP drops it uncopied. */
        if (size > 0) socket->unwanted_bytes -= size, pass->room -= size / DROPPED_FOR_ONE_READ;
    }
    if (size > 0) size = recv(socket->descriptor, input, wanted, MSG_DONTWAIT);
    if (size < 0 && errno == EAGAIN) return;
    pass->room -= size + COST_OF_READ;
    slot->text = input, slot->size = size, slot->has_more = size == wanted;
    if (size > 0 && slot->tls) /* Part of a record is no input yet. */
        slot->text += READ_BYTES, slot->size = open_records(slot->tls, (Slice){input, size}, input + READ_BYTES) ?: NOTHING;
    if (!has_slow_tls(slot)) decode(pass, slot);
}

static void *read_all(void *argument) {
    Pass *pass = argument;
    uint8_t input[READ_BYTES + CONTENT_BYTES];
    for (Slot *slot = pass->slots; slot < pass->slots + pass->count; slot++) {
        if (pass->room > 0) read_one(pass, slot, input);
        else slot->has_more = true;
        if (slot->size > 0 && !slot->events && !buffer_append(&slot->kept, slot->text, slot->size))
            slot->size = -1, slot->done = 0;
        slot->text = slot->kept.at ?: (uint8_t *)"";
    }
    return eventfd_write(pass->wake, 1), NULL;
}

/* Appends the input to the lists. */
static bool hand_in(Pass *pass, Slot *slot) {
    Socket *socket = slot->socket;
    SCOPED_OBJECT *content = NULL;
    if (socket->descriptor < 0 && !slot->events) return true; /* It was closed meanwhile. */
    socket->unsettled |= slot->has_more;
    if (slot->size > 0 && has_slow_tls(slot)) {
        content = PyObject_CallMethod(socket->tls, "decrypt", "y#", slot->text, slot->size);
        if (!content && !PyErr_ExceptionMatches(PyExc_Exception)) return false;
        if (!content || !PyBytes_Check(content)) PyErr_Clear(), slot->size = -1;
        else slot->text = bytes_of(content), slot->size = Py_SIZE(content) ?: NOTHING, decode(pass, slot), PyErr_Clear();
    }
    if (slot->size == NOTHING) { /* Python hears nothing, so it won't ask for what is left. */
        socket->waiting = false;
        if (socket->unsettled && pass->wake >= 0) return append(pass->left, Py_NewRef(socket));
        struct epoll_event again = {EVENTS, {.fd = socket->descriptor}};
        if (socket->unsettled) epoll_ctl(pass->poller, EPOLL_CTL_MOD, socket->descriptor, &again);
        return true;
    }
    const char *text = slot->size < 0 ? NULL : (const char *)slot->text + slot->done;
    Py_ssize_t size = slot->size - slot->done;
    if (!slot->done) return append(pass->others, Py_BuildValue("Oy#", socket, text, size));
    socket->used = true;
    return append(slot->events ? pass->decoded : pass->senders, Py_NewRef(socket)) &&
           (slot->events ? append(pass->counts, PyLong_FromLong(slot->events)) && append(pass->sizes, PyLong_FromSsize_t(size))
                         : append(pass->bodies, PyBytes_FromStringAndSize(text, size)));
}

static PyObject *read_requests(PyObject *module, PyObject *args) {
    struct epoll_event ready[MOST_BESIDE];
    uint8_t input[READ_BYTES + CONTENT_BYTES];
    PyObject *sockets, *router = Py_None;
    Pass model = {args, .wake = -1}, *pass;
    int most = 0;
    if (!PyArg_ParseTuple(args, "iO!nOOO|OOnOOOii", &model.poller, &PyDict_Type, &sockets, &model.room, &model.senders,
                          &model.bodies, &model.others, &router, &model.zipped, &model.room_to_decode, &model.decoded,
                          &model.counts, &model.sizes, &model.wake, &most))
        return NULL;
    most = model.wake < 0 ? 0 : Py_MAX(1, Py_MIN(most, MOST_BESIDE));
    SCOPED_OBJECT *capsule = new_pass(&pass, &model, most + 1);
    if (!capsule || (most && !(pass->left = PyList_New(0)))) return NULL;
    if (pass->room_to_decode > 0) {
        pass->lines = PyObject_CallMethod(router, "lend", NULL);
        LineDecoder *decoder = pass->lines ? PyCapsule_GetPointer(pass->lines, LINE_DECODER) : NULL;
        if (!decoder) return NULL;
        pass->decoder = *decoder;
    }
    /* The poller is edge-triggered, so every socket that it names must be read. Asking for few at a time bounds that. */
    for (int count = 0, asked = 0; count == asked && pass->room > 0;) {
        count = epoll_wait(pass->poller, ready, asked = most ?: (int)Py_MIN(MOST_READY, 1 + pass->room / READ_BYTES), 0);
        for (int i = 0; i < count; i++) {
            SCOPED_OBJECT *descriptor = PyLong_FromLong(ready[i].data.fd);
            Socket *socket = descriptor ? (Socket *)PyDict_GetItemWithError(sockets, descriptor) : NULL;
            if (PyErr_Occurred()) return NULL;
            if (!socket || !PyObject_TypeCheck(socket, &SocketType)) continue;
            socket->unsettled |= socket->waiting || ready[i].events != EPOLLIN;
            if (socket->waiting) continue;
            Slot *slot = take(pass, socket);
            if (most) continue;
            PyThreadState *thread = i % LOCKED_SOCKETS == LOCKED_SOCKETS - 1 ? PyEval_SaveThread() : NULL;
            read_one(pass, slot, input), relock(thread), PyErr_Clear();
            if (!hand_in(pass, slot)) return NULL;
            give_back(pass);
        }
        if (most) return start(pass, read_all), PyTuple_Pack(2, capsule, count == most ? Py_True : Py_False);
    }
    return PyBool_FromLong(pass->room <= 0);
}

static bool has_passed(double uptime) {
    struct timespec now;
    return uptime < INFINITY && (clock_gettime(CLOCK_BOOTTIME, &now) || now.tv_sec + 1e-9 * now.tv_nsec > uptime);
}

/* OpenSSL's code and the kernel's evict each other from the processor's caches, so each takes all sockets in a row. */
static void *write_all(void *argument) {
    Pass *pass = argument;
    Slot *end = pass->slots + pass->count;
    for (Slot *slot = pass->slots; slot < end; slot++) {
        if (slot + 1 < end && slot[1].tls) prefetch_session(slot[1].tls);
        if (!slot->tls) continue;
        bool is_sealed = seal_records(slot->tls, (Slice){slot->text, slot->size});
        if (is_sealed) slot->kept = slot->tls->unsent, slot->tls->unsent = (Buffer){0};
        slot->text = slot->kept.at, slot->size = is_sealed ? (Py_ssize_t)slot->kept.size : NOTHING;
    }
    for (Slot *slot = pass->slots; slot < end; slot++)
        if (slot->size > 0 && !has_passed(pass->deadline)) slot->done = send_bytes(slot->socket, slot->text, slot->size);
    if (pass->wake >= 0) eventfd_write(pass->wake, 1);
    return NULL;
}

static bool note_sent(Pass *pass, Slot *slot) {
    slot->socket->waiting = slot->size == NOTHING;
    if (slot->done == slot->size && !slot->socket->unsettled) return true;
    const uint8_t *rest = slot->size == NOTHING ? NULL : slot->text + slot->done;
    return append(pass->left, Py_BuildValue("ny#", slot->index, rest, slot->size - slot->done));
}

static PyObject *finish(PyObject *module, PyObject *capsule) {
    Pass *pass = PyCapsule_GetPointer(capsule, "pass");
    if (!pass) return NULL;
    join(pass);
    /* Requests must be listed in the order of their events, and those with slow TLS are only decoded now. */
    for (int is_slow = 0; is_slow < 2; is_slow++)
        for (Slot *slot = pass->slots; slot < pass->slots + pass->count; slot++)
            if (has_slow_tls(slot) == is_slow && !(pass->senders ? hand_in : note_sent)(pass, slot)) return NULL;
    give_back(pass);
    Py_CLEAR(pass->lines);
    return Py_NewRef(pass->left);
}

static PyObject *write_answers(PyObject *module, PyObject *args) {
    PyObject *exchanges, *answers;
    Pass model = {args, .deadline = INFINITY, .wake = -1}, *pass;
    if (!PyArg_ParseTuple(args, "O!O!|di", &PyList_Type, &exchanges, &PyList_Type, &answers, &model.deadline, &model.wake))
        return NULL;
    Py_ssize_t count = Py_MIN(PyList_GET_SIZE(exchanges), PyList_GET_SIZE(answers));
    SCOPED_OBJECT *capsule = new_pass(&pass, &model, count);
    if (!capsule || !(pass->left = PyList_New(0))) return NULL;
    for (Py_ssize_t i = 0; i < count; i++) {
        Socket *socket = (Socket *)PyList_GET_ITEM(exchanges, i);
        PyObject *answer = PyList_GET_ITEM(answers, i);
        if (!PyObject_TypeCheck(socket, &SocketType) || socket->unsettled || socket->pass || !PyBytes_Check(answer)) {
            if (!append(pass->left, Py_BuildValue("nO", i, Py_None))) return NULL;
            continue;
        }
        Slot *slot = take(pass, socket);
        slot->answer = has_slow_tls(slot) ? PyObject_CallMethod(socket->tls, "encrypt", "O", answer) : Py_NewRef(answer);
        if (!slot->answer || PyBytes_AsStringAndSize(slot->answer, (char **)&slot->text, &slot->size) < 0) return NULL;
        slot->index = i;
    }
    start(pass, write_all);
    if (pass->wake < 0) return finish(module, capsule);
    SCOPED_OBJECT *untried = pass->left;
    return (pass->left = PyList_New(0)) ? PyTuple_Pack(2, capsule, untried) : NULL;
}

static PyMethodDef functions[] = {
    {"read_requests", read_requests, METH_VARARGS}, {"read_beside", read_requests, METH_VARARGS}, {"finish", finish, METH_O},
    {"write_answers", write_answers, METH_VARARGS}, {"write_beside", write_answers, METH_VARARGS},
    {"find_openssl", find_openssl, METH_O}, {0},
};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, .m_name = "kestrel.http._sockets", .m_size = -1, .m_methods = functions,
};

PyMODINIT_FUNC PyInit__sockets(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddType(module, &SocketType) || PyModule_AddType(module, &RecordsType))) Py_CLEAR(module);
    return module;
}
