// What an entry of a survey says about its node.

export const answered = node => 'pid' in node;
export const hasRole = (node, role) => node.role.split('+').includes(role);
