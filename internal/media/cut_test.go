package media

import (
	"reflect"
	"testing"
)

func TestKeyframeWithoutParameterSetsGetsTheLatest(t *testing.T) {
	sps, pps, keyframe, frame := []byte{0x67, 1}, []byte{0x68, 2}, []byte{0x65, 3}, []byte{0x61, 4}
	sets := parameterSets{}
	for _, step := range []struct {
		units, expected [][]byte
		isKeyframe      bool
	}{
		{[][]byte{sps, pps, keyframe}, [][]byte{sps, pps, keyframe}, true},
		{[][]byte{frame}, [][]byte{frame}, false},
		{[][]byte{keyframe}, [][]byte{sps, pps, keyframe}, true},
	} {
		if actual := sets.completeAccessUnit(step.units, step.isKeyframe, classifyH264Unit); !reflect.DeepEqual(actual, step.expected) {
			t.Errorf("units %x became %x, expected %x", step.units, actual, step.expected)
		}
	}
}
