package docs

import (
	"regexp"
	"strings"
	"testing"
)

func TestMonitoringPageNamesEveryAlert(t *testing.T) {
	page := readPage(t, "docs/operate/monitoring.md")
	alerts := regexp.MustCompile(`(?m)^ *- alert: (\w+)$`).FindAllStringSubmatch(readPage(t, "deploy/alerts.yaml"), -1)
	if len(alerts) == 0 {
		t.Fatal("deploy/alerts.yaml has no alert, expected at least one")
	}
	for _, alert := range alerts {
		if !strings.Contains(page, "`"+alert[1]+"`") {
			t.Errorf("docs/operate/monitoring.md does not name the alert %s", alert[1])
		}
	}
}
