# Full runs of the tests since 0.5.0

CI refused three submissions in a row, each for a different test that fails only now and then.
