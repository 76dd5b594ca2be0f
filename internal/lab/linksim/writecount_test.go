package linksim

import "testing"

func TestWritesBetweenMembersHaveTheClassOfTheirProtocol(t *testing.T) {
	c := &conn{route: route{local: Endpoint{Kind: KindServer}, remote: Endpoint{Kind: KindDirectory}}}
	for _, data := range []string{"", "\x03\x00", "\x09a\x00b", "\x00slots" + "code", "\x03\x00\x05a\x00b\x00c"} {
		c.classifier.observeData([]byte(data))
	}
	for data, expected := range map[string]string{"\x16 and a message": "slots", "\x01\x00\x00\x00\x00\x00\x00\x00\x00": WriteHeartbeat} {
		if actual := c.classifyWrite([]byte(data)); actual != expected {
			t.Errorf("write %q has class %q, expected %q", data, actual, expected)
		}
	}
}
