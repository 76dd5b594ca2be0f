// Package docs checks the manual.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"
)

var (
	root = os.DirFS("../..")

	linkPattern        = regexp.MustCompile(`\[([^\]]*)\]\(([^)\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\w\- ]`)
)

func listPages(t *testing.T, patterns ...string) (pages []string) {
	for _, pattern := range patterns {
		matches, err := fs.Glob(root, pattern)
		if len(matches) == 0 {
			t.Fatalf("no file matches %s: %v", pattern, err)
		}
		pages = append(pages, matches...)
	}
	return pages
}

func listManualPages(t *testing.T) []string { return listPages(t, "*.md", "docs/*.md", "docs/*/*.md") }

func readPage(t *testing.T, page string) string {
	content, err := fs.ReadFile(root, page)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func hasAnchor(text, anchor string) bool {
	return slices.ContainsFunc(headingPattern.FindAllStringSubmatch(text, -1), func(heading []string) bool {
		return strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == anchor
	})
}

func TestLinksResolve(t *testing.T) {
	for _, page := range listManualPages(t) {
		for _, link := range linkPattern.FindAllStringSubmatch(readPage(t, page), -1) {
			if strings.Contains(link[2], "://") {
				continue
			}
			target := page
			relativePath, anchor, _ := strings.Cut(link[2], "#")
			if relativePath != "" {
				target = path.Join(path.Dir(page), relativePath)
			}
			if _, err := fs.Stat(root, target); err != nil || anchor != "" && !hasAnchor(readPage(t, target), anchor) {
				t.Errorf("%s: the target of %s does not exist", page, link[0])
			}
		}
	}
}

func TestTableCellsAreShort(t *testing.T) {
	const maxCellLength = 200
	for _, page := range listManualPages(t) {
		for index, line := range strings.Split(readPage(t, page), "\n") {
			if !strings.HasPrefix(line, "|") {
				continue
			}
			for cell := range strings.SplitSeq(linkPattern.ReplaceAllString(line, "$1"), "|") {
				if length := utf8.RuneCountInString(strings.TrimSpace(cell)); length > maxCellLength {
					t.Errorf("%s:%d: a cell has %d characters, expected at most %d", page, index+1, length, maxCellLength)
				}
			}
		}
	}
}

func TestManualFitsItsSizeLimit(t *testing.T) {
	const maxByteCount = 200_000
	byteCount := 0
	err := fs.WalkDir(root, "docs", func(page string, _ fs.DirEntry, err error) error {
		if path.Ext(page) == ".md" {
			byteCount += len(readPage(t, page))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	if byteCount > maxByteCount {
		t.Errorf("the pages under docs have %d bytes, expected at most %d", byteCount, maxByteCount)
	}
}
