package knownissue

import "testing"

func TestExpectFailureInvertsTheAssertion(t *testing.T) {
	for name, testCase := range map[string]struct {
		assertPromise     func(t testing.TB)
		isFailureExpected bool
	}{
		"promise holds":        {func(testing.TB) {}, true},
		"promise fails":        {func(t testing.TB) { t.Errorf("status = %d", 410) }, false},
		"promise fails, fatal": {func(t testing.TB) { t.Fatalf("status = %d", 410); panic("Fatalf returned") }, false},
	} {
		outer := &failureRecorder{TB: t}
		ExpectFailure(outer, testCase.assertPromise)
		if outer.Failed() != testCase.isFailureExpected {
			t.Errorf("%s: test failed = %t, expected %t", name, outer.Failed(), testCase.isFailureExpected)
		}
	}
}
