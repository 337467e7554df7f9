package database

import (
	"slices"
	"strconv"
)

// A statement with more than maxSingleTrials time arguments tries those of one list together, which bounds the cost of a bulk insert.
const maxSingleTrials = 16

// groupTimeParameters partitions candidates. Those of a group are alternatives, so none has to match for another to be compared.
func (s statement) groupTimeParameters(candidates []timeParameter) (groups [][]timeParameter) {
	if len(candidates) <= maxSingleTrials {
		return slices.Collect(slices.Chunk(candidates, 1))
	}
	columns, groupIndexes := newTokenList(s.text).findListColumns(), map[listColumn]int{}
	for _, candidate := range candidates {
		column, isListed := columns[candidate.index]
		groupIndex, hasGroup := groupIndexes[column]
		if !isListed || !hasGroup {
			groupIndex, groups = len(groups), append(groups, nil)
		}
		if groups[groupIndex] = append(groups[groupIndex], candidate); isListed {
			groupIndexes[column] = groupIndex
		}
	}
	return groups
}

// listColumn identifies the elements of one IN list, or those at one index in the rows of such a list or of VALUES.
// The branches of a CASE are rows too.
type listColumn struct{ keywordIndex, elementIndex int }

// findListColumns returns the column of each parameter that occurs once, in a list, by its index. l results from extractPlaceholders.
func (l tokenList) findListColumns() map[int]listColumn {
	columns, parameterCount := map[int]listColumn{}, 0
	// keywordIndexes and commaCounts describe each "(" by its index. That of a row has the keyword of its list.
	keywordIndexes, commaCounts := map[int]int{}, map[int]int{}
	for index, token := range l {
		keywordIndex, isInList := keywordIndexes[token.opening]
		isFlatList := isInList && l.isAnyOf(token.opening-1, "IN")
		switch {
		case token.text == "," && !isFlatList:
			commaCounts[token.opening]++
		case token.text == "(" && l.isAnyOf(index-1, "IN", "VALUES") && !l.isAnyOf(index+1, "SELECT", "WITH", "VALUES"):
			keywordIndexes[index] = index - 1
		case token.text == "(" && isFlatList && l.isAnyOf(index-1, "(", ","):
			keywordIndexes[index] = keywordIndex
		case token.text == "(" && l.isAnyOf(index-1, ",") && l.isAnyOf(index-2, ")"):
			if previousKeyword, followsRow := keywordIndexes[l[index-2].opening]; followsRow && l.isAnyOf(previousKeyword, "VALUES") {
				keywordIndexes[index] = previousKeyword
			}
		case token.text[0] == '?':
			if number, _ := strconv.Atoi(token.text[1:]); number > 0 && number <= parameterCount {
				delete(columns, number-1)
				continue
			}
			switch {
			case isInList && l.isAnyOf(index-1, "(", ",") && l.isAnyOf(index+1, ")", ","):
				columns[parameterCount] = listColumn{keywordIndex, commaCounts[token.opening]}
			case l.isAnyOf(index+1, "THEN"):
				columns[parameterCount] = listColumn{token.enclosingCase, 0}
			case l.isAnyOf(index-1, "THEN"):
				columns[parameterCount] = listColumn{token.enclosingCase, 1}
			}
			parameterCount++
		}
	}
	return columns
}
