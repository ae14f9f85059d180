/* Matches text that equals a listed value. */
#include "map.h"
#include "matcher.h"
#include "module.h"

typedef struct {
    Map keys;
    /* Sixteen bits of each key. Nearly every text fails this test, so its branch predicts well. */
    Filter likely;
} Names;

static bool compile(void *state, Slice *values, size_t count) {
    Names *names = state;
    for (size_t i = 0; i < count; i++) {
        Key key = key_of(values[i]);
        if (!map_find(&names->keys, key, sizeof key) && !map_add(&names->keys, key, sizeof key)) return false;
        filter_add(&names->likely, (uint16_t)key.low);
    }
    return true;
}

static bool matches(void *state, Slice text) {
    const Names *names = state;
    Key key = key_of(text);
    return filter_has(&names->likely, (uint16_t)key.low) && map_find(&names->keys, key, sizeof key);
}

static void clear(void *state) { map_free(&((Names *)state)->keys); }

PyObject *match_names(PyObject *module, PyObject *values) {
    static const MatcherKind kind = {sizeof(Names), compile, matches, clear};
    return matcher_new(&kind, values);
}
