// The API's errors name the members of a request. These are the words for somebody who has filled in a form.

const SHAPE = "^the body has the wrong shape: ";
const KINDS = { array: "a list", object: "an object", str: "text", int: "a whole number" };

const WORDINGS = [
  [RegExp(`${SHAPE}Object contains unknown field \`(.*?)\`.*`, "s"), "there is no rule called “$1”"],
  [
    RegExp(`${SHAPE}Expected \`(array|object|str|int)[^\`]*\`, got .* at \`\\$\\.(?:rules\\.)?(.*)\``, "s"),
    (_, kind, name) => `${name} must be ${KINDS[kind]}`,
  ],
  [RegExp(SHAPE), ""],
  [/^the order is based on epoch .* epoch (\d+);.*/, "epoch $1 came into force meanwhile; make your change again"],
  // The page asks whether an order holds after any change of version, also when no answer was lost.
  [/ while the answer to this one was lost/, " at the same moment"],
  [/^etcd can't be used: .*/s, "the metadata store (etcd) can't be used; “Needs attention” says why"],
  [/; try again, or add after=CURSOR .*|, and no replica in reach could answer from cursor .*/s, ""],
  [/\breplay_from\b/g, "“Replay from”"],
];

export const plainly = ({ message }) => WORDINGS.reduce((text, wording) => text.replace(...wording), message);
