package privacy

import "maps"

// addNewestSecrets derives the entry of newestSecretsKey, which a file of 074a7c2 lacks.
func (t declarationTable) addNewestSecrets() {
	for id, declared := range maps.Clone(t) {
		t.mergeDeclaration(id, declared)
	}
}
