#pragma once

#include "base.h"

/* The number that a word's eight digits spell, given each one's value. */
static inline uint64_t eight_digits(uint64_t word) {
    word = (word * 10 + (word >> 8)) & 0x00ff00ff00ff00ff;
    word = (word * 100 + (word >> 16)) & 0x0000ffff0000ffff;
    return (uint32_t)(word * 10000 + (word >> 32));
}

/* The usual form of a time, quickly: exactly 13 digits, which can only be milliseconds unless they start with 0. */
static inline bool parse_usual_time(Slice text, int64_t *time) {
    if (text.size != 13 || text.at[0] == '0') return false;
    uint64_t high = (load_word(text.at) ^ EACH_BYTE('0')) << 24, low = load_word(text.at + 5) ^ EACH_BYTE('0');
    *time = (int64_t)(eight_digits(high) * 100000000 + eight_digits(low));
    return !((high | low | (high + EACH_BYTE(6)) | (low + EACH_BYTE(6))) & EACH_BYTE(0xf0));
}

/* Reads epoch milliseconds or RFC 3339 from NUL-terminated text. Returns NULL, or what is wrong and how to fix it. */
const char *parse_time(Slice text, int64_t *time);
