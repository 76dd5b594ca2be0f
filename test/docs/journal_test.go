package docs

import (
	"fmt"
	"path"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/testkit/golden"
)

func TestJournalIndexNamesEveryEntry(t *testing.T) {
	var decisions, bugs strings.Builder
	for _, page := range listPages(t, "journal/*.md") {
		name, list := path.Base(page), &decisions
		if name == "README.md" {
			continue
		} else if strings.HasPrefix(name, "bug-") {
			list = &bugs
		}
		title, _, _ := strings.Cut(readPage(t, page), "\n")
		fmt.Fprintf(list, "- [%s](%s): %s\n", strings.TrimSuffix(name, ".md"), name, strings.TrimPrefix(title, "# "))
	}
	golden.CheckFile(t, "../../journal/README.md", "# Journal\n\n"+
		"Each entry has a problem, the options with their numbers, and what failed. It describes the code of its time; the [manual](../README.md#documentation)\n"+
		"describes the present. `go test ./test/docs -update` generates this index.\n\n## Decisions\n\n"+decisions.String()+"\n## Bugs\n\n"+bugs.String())
}
